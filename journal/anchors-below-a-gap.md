# How a page below a gap is proved

## Problem

An account's page needs a top: a later record with a high enough watermark, or the current leaf. It also needs a path from each
listed block to its anchor, the head. If an archive has missed some heights, either can be lost although the page's own heights are
retained: the next record may be in the gap, and a path needs the block that ends each aligned range to its right. Testers showed both
on processes. A gap that includes height 2^20 would have hidden the first 12 days.

## Options

| Option | Work | Why not |
|---|---|---|
| Scan the shard's pages, which already use earlier anchors | Every chunk from the account's last record to the gap | The work does not follow the answer. A scoped token may not read chunks. Balances of an idle account still need a past leaf |
| An earlier anchor with its real inbox, which needs no new format | A replay, the chain state of that height, and up to one source chunk for each counted batch | The paths to `receipts_root` need the other shards' chunks, which an archive of one shard lacks |
| An anchor at which the inbox is empty | A replay | Under load there is none. The first idea, and it passes an idle test |
| **An earlier anchor with its last chunk's watermark** | A replay, only for a page without a top record | Chosen |

The watermark shows that the leaf has every credit below it, just as it does for a top record. The proof gets one trailing entry,
which is absent from the encoding unless it is used, and is sent only on `past_leaf=true`. A release 0.5.0 client never sees it.

## Rules

- The head stays the first choice, so no read without a gap costs more. Each failed attempt names a gap, and the next avoids it.
- The anchor never falls below `min_height`, and without that parameter it stays current. The SDKs retry with the lowest
  `min_height` that still covers the start of their page. They have verified the head separately.
- A descending page first tries a later start, which needs no replay.
- If any attempt's error is retryable, so is the answer.

## Limits

Heights whose chunks are retained, but no earlier snapshot, still count as missing after the account's last usable record.
A client that insists on a `min_height` above the gap is told that the heights below it are missing. A client that must link an old
anchor by hashes across the gap, because its epoch's keys are retired, cannot verify it.
