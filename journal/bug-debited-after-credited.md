# One node made a credited payment read as `debited`

Found by a model that tested the clients (api-9).

- **Symptom.** A replayed or trimmed reply was accepted after the credit had been proved.
- **Cause.** No proof excludes a credit, and the height of a reply has no proof either.
- **Fix.** `get_payment` asks three nodes before it says `debited`, and takes any proved credit.
- **Not done.** Checking the stated height stops only an unedited replay. If all three nodes withhold the credit, the
  state is still `debited`.
- **Test.** `finds_a_credit_that_one_node_withholds`, in both SDKs.
- **Cost.** Three more requests for a payment that is not final.
