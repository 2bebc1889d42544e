# A quote refused ordinary decimal rates

Found by a model that tested the public interfaces.

- **Symptom.** `17.253100000000000000` and `1 / Decimal("17.2531")` were refused.
- **Cause.** Leading and trailing zeros counted toward 18 digits, and Python's default precision is 28.
- **Fix.** Up to 38 significant digits. The product has two parts of 128 bits, so it is exact before it is rounded down.
- **Test.** `rounds_down_across_decimals`. There is no cost.
