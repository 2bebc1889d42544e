# A validator that restarted during a backlog never released its memory

**Found by** a model that tested limits. After 60 idle seconds, the restarted replica had 682 to 765 MB, and the other about 300.

**Cause.** The first trim adopted the resident memory as its baseline. Only a trim lowers the baseline, and only growth above it caused one. A long backlog raised it too, by 16 MiB a trim.

**Fix.** Every trim is followed by further ones, after 20 s, 40 s and so on up to 640 s. Memory is thus released within about the backlog's own duration. Taking the baseline from the start would
have fixed only the first of the two routes.

**Cost.** A steady node trims once in 640 s, which locks each arena for up to about 20 ms.

**Test.** `trims_ever_more_rarely_after_a_first_trim_during_a_backlog` in `allocator.rs`.
