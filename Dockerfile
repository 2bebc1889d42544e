# Build with: docker build --tag basalt:0.6.0 .
FROM rust:1.95-bookworm AS build
WORKDIR /source
COPY . .
RUN cargo build --release --locked --bin basalt

FROM debian:bookworm-slim
# The commands that call an API load the system's root certificates.
RUN apt-get update \
    && apt-get install --yes --no-install-recommends ca-certificates \
    && rm -r /var/lib/apt/lists \
    && groupadd --gid 10001 basalt \
    && useradd --uid 10001 --gid 10001 --home-dir /var/lib/basalt basalt \
    && install --directory --owner 10001 --group 10001 --mode 750 /var/lib/basalt
COPY --from=build /source/target/release/basalt /usr/local/bin/basalt
# Kubernetes can verify runAsNonRoot only for a numeric user.
USER 10001:10001
WORKDIR /var/lib/basalt
VOLUME /var/lib/basalt
# The API listens on loopback until api.listen_address and api.access_file are set. See docs/access.md.
EXPOSE 7100/tcp 7101/tcp 7101/udp
ENTRYPOINT ["basalt"]
CMD ["node", "--home", "/var/lib/basalt/home"]
