# `/v1/currencies` listed a currency one block before it existed

- **Found by:** a model that checked a record of clients' requests (record-1).
- **How it showed:** At the last block of an epoch, the list had a currency whose treasury had no balance at that height.
- **Cause:** The height came from the head, and the list from every known epoch.
- **Fix:** The list ends with the currencies of that height.
- **Test:** `lists_an_added_currency_only_from_the_first_height_of_its_epoch`.
- **Cost:** None.
