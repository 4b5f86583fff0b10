# A store of one byte in eight counted as a rewrite

- **Found by** an independent tester, a model, as a regression of 843ac38. After a writer's crash, a program stored one field of each 8-byte record. The file then replaced another, with zeros in the other fields.
- **Cause.** With an unreported loss, a write-back saved whole words of 8 bytes.
- **Fix.** It saves only the changed bytes again. Any larger unit has the same flaw.
- **Cost.** A [complete rewrite through a mapping](write-back-omits-unchanged-bytes.md) usually needs `accept-loss` again.
- **Test.** `test_store_into_one_field_of_each_record_is_no_rewrite`.
