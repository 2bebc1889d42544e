# A numeric currency code removed digits from amounts

Found by a model that tested the clients (wallet-10).

- **Symptom.** In the currency `826`, the amount `8265.00` paid 5.00.
- **Cause.** The parser stripped the code from either end of the text.
- **Fix.** A code of digits is never stripped, and a code with some digits only beside a space.
- **Test.** `never_takes_digits_of_the_amount_for_the_currency_code`.
- **Cost.** `USD15.00` is refused in the currency `USD1`.
