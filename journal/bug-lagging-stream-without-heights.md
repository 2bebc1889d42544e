# A stream that was behind sent no `height` events

- **Found by:** a model that repeated the abuse run, in which 16 honest requests had once failed under 10,000 declines/s (Core 31).
- **How it showed:** 6 of 4,100 requests timed out while reading a response. The honest client reads each stream through its first `height` event.
- **Cause:** That event followed only a page that ended with a height. A page has 4,096 events, so a reader that was one large
  block behind got none until it had caught up. The run's errors name no URL, so it is inferred that the failed reads were such streams.
- **Fix:** A `height` event also precedes the first event of each later height within a page.
- **Test:** `stream_that_is_behind_reports_each_completed_height`. The abuse case was not measured again on an idle machine.
- **Cost:** At most one further event for each block.
