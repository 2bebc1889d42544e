# Paused replicas made every routed statement time out

- **Found by:** a model that tested the clients (client-4).
- **How it showed:** With three of four replicas paused, or one and a period that only an archive had, `basalt statement`
  through an observer failed on every try. A plain request took 22 to 32 s.
- **Cause:** A statement takes several queries. Each waited 8 s for a paused replica that was ranked first, or that
  preceded the archive, and each comparison waited 2 s. Nothing remembered that beyond a rank among the replicas.
- **Fix:** After 0.5 s without a reply, the node pings that peer and the others of its route. One that misses the ping by 1.5 s is
  asked after all other sources, and not for a comparison, until it answers another ping in time. A search for history
  [skips it](bug-silent-replica-delays-old-unused-ids.md) unless it answers late.
- **Rejected:** Asking the next replica beside a slow one would repeat replays and downloads under load.
- **Test:** `waits_only_once_for_suspended_replicas`.
- **Cost:** A ping every 1.5 to 8 s to a silent peer. The first request still waits 2 s.
