//! Counts the outbound packets that the host's own queues drop, of which a sender gets no notice.

/// Returns the total of the thread's network namespace, or 0 on a system without `/proc`.
pub(super) fn count_transmit_drops() -> u64 {
    let [devices, ipv4, ipv6] = ["dev", "snmp", "snmp6"].map(|name| {
        std::fs::read_to_string(format!("/proc/thread-self/net/{name}")).unwrap_or_default()
    });
    // The devices count the drops of their drivers, and UDP those of the queueing disciplines.
    let udp_drops = [parse_ipv4_drops(&ipv4), parse_ipv6_drops(&ipv6)];
    devices.lines().map(parse_device_drops).chain(udp_drops).flatten().sum()
}

/// After the device's name come eight receive columns, and then bytes, packets, errors and drops.
fn parse_device_drops(line: &str) -> Option<u64> {
    line.rsplit_once(':')?.1.split_whitespace().nth(11)?.parse().ok()
}

fn parse_ipv4_drops(text: &str) -> Option<u64> {
    let mut rows = text.lines().filter(|line| line.starts_with("Udp:")).map(str::split_whitespace);
    rows.next()?.zip(rows.next()?).find(|&(name, _)| name == "SndbufErrors")?.1.parse().ok()
}

fn parse_ipv6_drops(text: &str) -> Option<u64> {
    text.lines().find_map(|line| line.strip_prefix("Udp6SndbufErrors"))?.trim().parse().ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_transmit_drops_of_each_file() {
        let device = "  tun0:1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16";
        let ipv4 = "Udp: RcvbufErrors SndbufErrors\nUdp: 1 2\nUdpLite: SndbufErrors\nUdpLite: 3";
        let ipv6 = "Udp6RcvbufErrors \t4\nUdp6SndbufErrors \t5";
        let counts = [parse_device_drops(device), parse_ipv4_drops(ipv4), parse_ipv6_drops(ipv6)];
        assert_eq!(counts, [Some(12), Some(2), Some(5)]);
        assert_eq!(parse_device_drops(" face |bytes packets errs drop"), None);
    }
}
