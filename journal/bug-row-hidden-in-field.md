# A row that was appended to a field stayed unpaid

Found by a model that tested the clients (known-4).

- **Symptom.** A shorter row, or one with spaces, that was appended without a line break became part of a reference,
  with exit status 0. A harmless quoted line break was refused.
- **Cause.** The reader counted separators in the last field, and refused every line break instead of looking at it.
- **Fix.** No field may itself be a row. An account id with another digit is refused in any field, unless the whole row
  is quoted. A field with a line break is refused if it has those terms or the separators of a whole row or of two numbers, and otherwise
  the break is read as a space.
- **Not done.** An appended row with a bare account number, which only test networks accept, is not recognized.
- **Test.** `refuses_a_field_that_could_be_a_payment`, `test_csv_rows.py` and the shared quote vectors.
- **Cost.** A reference such as `invoice 17 of BP92-2` needs a fully quoted row.
