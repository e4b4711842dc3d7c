# One message exceeded the memory limits of a transaction

| | |
|---|---|
| Found by | The clients tester, a model; Bind by reading |
| Symptom | One CopyData with 42 MB of `1e999` took an instance to 3.4 GiB before 54000. The rows grow with the message, which may have 128 MiB |
| Cause | Such a value takes about 500 bytes. The limits of 2 GiB per transaction and 5 GiB per instance were checked only after a whole CopyData or Bind |
| Fix | They are checked after each 64 KiB of COPY data, and after each parameter |
| Test | `TransactionTest.LimitsApplyWithinOneMessage` |
| Cost | One size check per parameter |
| Remains | The same COPY still peaks at 2.9 GiB, probably because `reserve_parameters` briefly holds two copies of the buffer, of which one is charged |
