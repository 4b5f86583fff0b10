# `SEEK_DATA` in a mapped file missed another machine's write

An independent tester, a model, found it. On a writable descriptor of a file that had been mapped, `SEEK_DATA` gave `ENXIO` where `pread` returned another machine's uncommitted write.

The mount cannot see stores into a mapping, so it answered from the committed size alone. Now only the bytes below that size count as data without a request; from there on it seeks as in any other file.

Test: `test_seek_in_a_mapped_file_finds_the_uncommitted_write_of_another_machine`.
