# Error messages printed the control characters of names

**Found by.** An independent tester, a model.

**Symptom.** Another user's directory name cleared the terminal and added a line to an error message. `ls` passed U+009B
through.

**Cause.** Only results were escaped, and only for ASCII controls.

**Fix.** `escape_text` handles results, errors and usage errors. It also escapes C1 controls and bytes that are not
UTF-8. JSON has escapes for DEL and C1 controls.

**Cost.** None.

**Test.** `test_names_stay_text` in tests/cluster/test_command_paths.py.
