# A refused ompio write of an instrumented program leaves no mark (superseded)

See [two-loss-states](../two-loss-states.md) for today's behaviour.

- **Found by** an independent tester, a model. A job exceeds a quota. Each write and `MPI_File_sync` returns `MPI_SUCCESS`, and the truncated file replaces the previous checkpoint. It shows in two kinds of program.
- **Built with `-fsanitize=address`.** `find_call_origin()` inspects 256 bytes of the stack, and the frame of the `pwrite` interceptor is larger, so it finds no address of ompio. The limit dates from 1c7499b. `-fsanitize=thread` passes.
- **With an interposer that is linked into the executable,** such as a static profiler that defines `pwrite` and calls `pwrite64`. A caller in the executable excludes ompio. According to the code, this is a regression from 155ba92, which [6addcc5](ompio-interposer.md) fixed only for shared libraries.
- **Rejected after a review.** Counting a call if any address of ompio on the stack follows a call into the executable. That address can be [stale](stale-ompio-address.md), and the program's own calls pass through the same interposer, so they could get `SIGBUS` or make saved bytes unreadable. Inspecting more of the stack finds more stale addresses. A fix needs to unwind the stack.
- **Test.** `test_refused_write_of_an_instrumented_program_blocks_the_rotation`.
