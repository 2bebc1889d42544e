# TypeScript on the Rust SDK

**Problem.** Node.js back ends had only the HTTP API, and so no proofs, failover or successors of payment ids. A second
implementation would repeat what [python-binding.md](python-binding.md) removed.

## What is shared

Argument parsing, every call of a client, the classification of errors, the feed, statements, the native thread and the
protocol for external signers moved from the Python extension to `basalt-binding`. Each binding keeps its types and its way to wait.

| Option | Assessment |
|---|---|
| One crate with the features `python` and `node` | Not built: a workspace build unifies features, so the addon would reference libpython |
| napi's `async fn` on its Tokio runtime | Not built: cancellation, panics and signers would each be written again |
| The shared `Call`, which notifies through a thread-safe function | Built. JavaScript polls it as asyncio does. Only a running call keeps the process alive |
| `@napi-rs/cli` | Not used: the package has one library for one platform, which a 20-line script copies |

## Values

Node-API's integer conversions truncate and wrap, so numbers cross as JSON, where serde refuses `1.5`, `-1` and unknown options.
`JSON.stringify` turns `NaN` into `null`, which would select a default, so the encoder refuses it first.

A payer may give a hold any `valid_until_ms`, and a settlement must repeat it exactly. The first version rounded it to a `number`, so a
merchant could not have settled a hold with the deadline 2^64 - 1. Such a value is now a `bigint`.

A block can have tens of thousands of events. The parser cuts its text at `,{"cursor":`, which no JSON string contains, and lets the
event loop run after each 256 KiB.

## Figures

`scripts/benchmark_typescript.py`: three alternating runs, both extensions in the profile `binding`, 4 validators and 4 shards of the dev build, on 32
shared cores at a load average of about 50. Every answer is checked.

| Task | Python | TypeScript | Python's CPU time | TypeScript's CPU time |
|---|---|---|---|---|
| Transfer, one after another | 1,000 to 1,001 ms | 999 to 1,000 ms | 3.9 to 4.5 ms | 4.4 to 5.1 ms |
| Balance | 0.47 to 0.55 ms | 0.49 to 0.54 ms | 0.30 to 0.35 ms | 0.41 to 0.45 ms |
| Statement of 50,000 entries | 313 to 386 ms | 567 to 705 ms | 241 to 326 ms | 674 to 842 ms |
| The same as events | 335 to 407 ms | 418 to 508 ms | 360 to 461 ms | 551 to 658 ms |

The block interval sets a transfer's time. The event loop's longest delay during the last two tasks was 24 to 41 ms. An earlier run at a load average
above 100 had 26 to 73 ms, and statements of 342 to 508 ms in Python and 579 to 776 ms in TypeScript.

Python returns the API's dictionaries, while TypeScript renames each field and makes `bigint`s. Alone, that takes 126 to 186 ms for 50,000 entries,
of which `JSON.parse` takes 51 to 68. `Object.keys` instead of `Object.entries` saved 10 to 45 ms, and was dropped. The rest of the gap is not
explained. TypeScript's last two CPU times include the delay monitor's 30 ms a second, which at first made a transfer seem to take 35 ms.

The package has 6.2 MB. Its test, from `npm pack` to the end of the network, takes 14 to 18 s on one of pytest's six workers.
