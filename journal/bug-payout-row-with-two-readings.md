# A payee named Sum was skipped, and `2027-01-1,250.00` paid 250.00

Found by a model that tested the known limits.

- **Cause.** Any label of a total counted in any column, and any digits that `-`, `/` or `:` joined passed for a date.
- **Fix.** `Sum` is a label only in the column `to`. Joined digits are exempt only if they are a valid date or time, or an account id. This holds on both sides of the amount, and for the files of a genesis.
- **Tests.** `refuses_invalid_and_edited_files` and `finds_the_split_amounts_of_the_shared_vectors`.
- **Cost.** A row such as `INV-2027-17,950.50` must be quoted.
- **Not changed.** `Total` in a name column, and `1.250` for three decimals beside commas, are the documented forms. Refusing them would leave spreadsheets' usual totals, and most amounts of such a currency, without any spelling.
