# Steps that plan wide files were far longer than intended

**Found by** CI: `NoCallbackVisitsEveryStripeWhenADataServerRestarts` failed once under the sanitizers. The log of that run has no times.

**Cause.** `ScanPacer` charged the planning of a stripe like a visit, so a step planned seven files of 4,096 stripes. Under the sanitizers, the longest of
hundreds of such steps took 48 to 65% of the test's limit. The test compared single samples of CPU time, which vary by more than a factor of two on a loaded machine.

**Fix.** Planning counts eight times, so a step plans one such file. The test runs twice and takes the minimum of each callback and of its limit, as
`StepLengthTest` does. The longest callback now takes 27 to 32% of the limit.

**Cost.** About twice as many pauses of 1 ms while files of 200 stripes are planned.

**Test.** The same one. The failure did not repeat in four runs before the fix.
