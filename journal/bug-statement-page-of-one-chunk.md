# Statements had one chunk on each page

**Found by.** A model that checked the promises with a retention and an archive.

**How it showed.** Ascending statements returned one entry a page, at 4 to 10 s a page.

**Cause.** A replica that had a chunk without its credit details returned the balances after that chunk as the anchor
for another node. An ascending page ends at its anchor, and each anchor needs a proof from a past state.

**Fix.** The anchor is the page's highest chunk within the gap of the details.

**Test.** `fills_pages_whose_credit_details_only_an_archive_retains` in the gateway's `api` tests.

**Cost.** None.
