# A marked file escaped through a link or a higher directory

- **Found by** an independent tester, a model. `cp -al`, or `mv` of a directory two levels above a marked file, put it into an archive, where it read with zeros. 0.2.0 had refused that rename, and 2f05cc98 had reversed its test.
- **Cause.** LINK had no check, a rename looked only at a directory's own entries, and the restriction followed the file's present names.
- **Fix.** LINK and RENAME share one check, of the files at any depth, whose error names the file. A file that loses a name below `require_complete` keeps the restriction while it has a loss or a writer.
- **Cost.** The rename of a directory searches the smaller of its tree and the cluster's open or marked files, and makes the writers below it commit. A link makes the file's writers commit. Appenders are exempt from both, because a tester, a model, showed that a paused one was evicted for nothing.
- **Tests.** `test_directory_with_an_incomplete_file_at_any_depth_cannot_be_renamed`, `test_marked_file_gets_no_new_name`, `test_restriction_outlasts_the_name_below_require_complete`.
