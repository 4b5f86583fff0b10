# A migration made a long write overwrite a later one

An independent tester, a model, found it. A migration's recall committed the first part of a write call and ended its layout. Another client overwrote that part, and then its bytes returned to the first call's.
The same repetition counted the part twice against a quota, so a call that fit got `EDQUOT`.

The client repeated the whole call on the new layout, with a new stamp. It now resumes behind the bytes that the old layout has accepted, which are committed by then.

Test: `WriteThatAMigrationSplitsResumesBehindItsPrefix`.
