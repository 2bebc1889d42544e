"""HTTP requests to one node, with limits on their duration and on the size of responses."""

import asyncio
import json
import os
import ssl
from base64 import b64encode
from collections.abc import AsyncIterator, Collection
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import cached_property
from typing import Any, Self

import httpx

from .encoding import Json
from .errors import SHAPE_ERRORS

REQUEST_TIMEOUT_SECONDS = 5.0
# A node clamps the `timeout_ms` of a request to this.
MAX_WAIT_MS = 30_000
CONNECT_TIMEOUT_SECONDS = 2.0
MAX_RETRY_AFTER_SECONDS = 5.0
PROXY_RETRY_AFTER_SECONDS = 1.0
MAX_JSON_BYTES = 2 << 20
MAX_BULK_BYTES = 64 << 20
MAX_CAUSE_CHARACTERS = 240
JSON_MEDIA_TYPE = "application/json"
BINARY_MEDIA_TYPE = "application/octet-stream"
STATUS_HINTS = {
    **dict.fromkeys([401, 403, 407], "check the user name and password in the node's URL"),
    429: "the proxy limits the request rate",
    **dict.fromkeys([502, 503, 504], "the proxy got no answer from the node"),
}


@dataclass(frozen=True)
class Endpoint:
    """A node's base URL, and the shards that it stores. Their requests prefer that node."""

    api_url: str = field(repr=False)
    shards: Collection[int] = ()


class NodeError(Exception):
    """The failure of one request. `problem` is the node's unverified error response, if any."""

    def __init__(
        self,
        message: str,
        *,
        is_temporary: bool = False,
        retry_after_seconds: float | None = None,
        problem: Json | None = None,
        status: int | None = None,
    ) -> None:
        characters = message[:MAX_CAUSE_CHARACTERS]
        super().__init__("".join(item if item.isprintable() else " " for item in characters))
        self.is_temporary = is_temporary
        self.retry_after_seconds = retry_after_seconds
        self.problem, self.status = problem or {}, status
        self.code = str(problem["code"]) if problem else None

    @classmethod
    def from_problem(cls, problem: Json) -> Self:
        delay_ms = problem.get("retry_after_ms")
        return cls(
            f"{problem['code']}: {problem['detail']}",
            is_temporary=problem.get("retryable") is True,
            retry_after_seconds=min(MAX_RETRY_AFTER_SECONDS, delay_ms / 1000) if delay_ms else None,
            problem=problem,
        )

    @classmethod
    def from_status(cls, status: int) -> Self:
        hint = STATUS_HINTS.get(status, "the response is not from a Basalt node")
        return cls(
            f"HTTP {status} {httpx.codes.get_reason_phrase(status)}: {hint}",
            is_temporary=status >= 500 or status in (408, 429),
            retry_after_seconds=PROXY_RETRY_AFTER_SECONDS if status in (429, 503) else None,
            status=status,
        )

    @classmethod
    def from_transport_error(cls, error: Exception) -> Self:
        cause: BaseException = error
        while not isinstance(cause, ssl.SSLError | TimeoutError) and (
            inner := cause.__cause__ or cause.__context__
        ):
            cause = inner
        if isinstance(cause, ssl.SSLCertVerificationError):
            hint = "SSL_CERT_FILE names the trusted CA certificates"
            return cls(f"invalid peer certificate: {cause.verify_message}; {hint}")
        is_connecting = isinstance(error, httpx.ConnectError | httpx.ConnectTimeout)
        stage = "cannot connect" if is_connecting else "no response"
        return cls(f"{stage}: {str(cause) or type(error).__name__}", is_temporary=True)


def create_ssl_context() -> ssl.SSLContext:
    """Trust the CA certificates of `SSL_CERT_FILE`, or else those of the system."""
    path = os.environ.get("SSL_CERT_FILE") or None
    try:
        return ssl.create_default_context(cafile=path)
    except OSError as error:
        raise ValueError(f"cannot read SSL_CERT_FILE {path}: {error}") from error


def parse_api_url(api_url: str) -> httpx.URL | None:
    """Return `api_url` if it is a valid base URL."""
    with suppress(httpx.InvalidURL, ValueError):
        url = httpx.URL(api_url)
        # An unescaped separator in a password moves the rest of the password behind the host.
        has_suffix = "@" in url.path or url.query or url.fragment
        if url.scheme in ("http", "https") and url.host and not has_suffix:
            return url if 0 <= (url.port or 0) < 1 << 16 else None
    return None


class Node:
    """The API of one node. It uses no proxy, follows no redirect and decompresses nothing."""

    def __init__(self, endpoint: Endpoint, ssl_context: ssl.SSLContext) -> None:
        url = httpx.URL(endpoint.api_url)
        self.api_url = str(url.copy_with(userinfo=b"")).rstrip("/")
        self.shards = frozenset(endpoint.shards)
        self._ssl_context = ssl_context
        self._headers = {"Accept-Encoding": "identity"}
        if url.userinfo:
            credentials = b64encode(f"{url.username}:{url.password}".encode()).decode()
            self._headers["Authorization"] = f"Basic {credentials}"

    @cached_property
    def _transport(self) -> httpx.AsyncHTTPTransport:
        return httpx.AsyncHTTPTransport(verify=self._ssl_context, limits=httpx.Limits())

    async def close_connections(self) -> None:
        await self._transport.aclose()

    async def fetch_json(
        self,
        path: str,
        content: bytes | Json | None = None,
        max_bytes: int = MAX_JSON_BYTES,
        /,
        **query: Any,
    ) -> Any:
        return json.loads(await self._fetch_body(path, content, JSON_MEDIA_TYPE, max_bytes, query))

    async def fetch_binary(self, path: str) -> bytes:
        return await self._fetch_body(path, None, BINARY_MEDIA_TYPE, MAX_BULK_BYTES, {})

    @asynccontextmanager
    async def open_stream(
        self, path: str, content: bytes | Json | None, media_type: str, query: Json
    ) -> AsyncIterator[httpx.Response]:
        """Yield a successful response with its body unread. The caller limits the duration."""
        content_type = BINARY_MEDIA_TYPE if isinstance(content, bytes) else JSON_MEDIA_TYPE
        request = httpx.Request(
            "GET" if content is None else "POST",
            f"{self.api_url}/v1/{path}",
            params={name: value for name, value in query.items() if value is not None},
            content=json.dumps(content) if isinstance(content, dict) else content,
            headers={**self._headers, "Accept": media_type, "Content-Type": content_type},
            extensions={"timeout": {"connect": CONNECT_TIMEOUT_SECONDS}},
        )
        try:
            response = await self._transport.handle_async_request(request)
            try:
                await _check_response(response)
                yield response
            finally:
                await response.aclose()
        except (httpx.TransportError, ssl.SSLError) as error:
            raise NodeError.from_transport_error(error) from None

    async def _fetch_body(
        self, path: str, content: bytes | Json | None, media_type: str, max_bytes: int, query: Json
    ) -> bytes:
        wait_ms = min(query.get("timeout_ms", 0), MAX_WAIT_MS)
        timeout_seconds = REQUEST_TIMEOUT_SECONDS + wait_ms / 1000
        async with (
            limit_duration(timeout_seconds),
            self.open_stream(path, content, media_type, query) as response,
        ):
            return await _read_body(response, max_bytes)


@asynccontextmanager
async def limit_duration(timeout_seconds: float) -> AsyncIterator[None]:
    """Cancel the enclosed request with a `NodeError` after `timeout_seconds`."""
    try:
        async with asyncio.timeout(timeout_seconds):
            yield
    except TimeoutError:
        raise NodeError(f"no response within {timeout_seconds:g} s", is_temporary=True) from None


async def _check_response(response: httpx.Response) -> None:
    if not response.is_success:
        error = NodeError.from_status(response.status_code)
        with suppress(NodeError, *SHAPE_ERRORS):
            error = NodeError.from_problem(json.loads(await _read_body(response, MAX_JSON_BYTES)))
        raise error
    if (encoding := response.headers.get("Content-Encoding", "identity")) != "identity":
        raise NodeError(f"invalid response: Content-Encoding is {encoding}, expected identity")


async def _read_body(response: httpx.Response, max_bytes: int) -> bytes:
    body = bytearray()
    async for part in response.aiter_raw():
        body += part
        if len(body) > max_bytes:
            raise NodeError(f"invalid response: the body exceeds {max_bytes} bytes")
    return bytes(body)
