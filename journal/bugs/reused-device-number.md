# A daemon detached a successor with its device number

- **Found by** an independent tester, a model. Programs then wrote to the local directory.
- **Cause.** A daemon that had replaced a dead mount identified its own by the device number, which is reusable once the connection has ended.
- **Fix.** It detaches its mount only while connected, as libfuse does.
- **Cost.** After an aborted connection its dead mount stays, like that of any other daemon.
- **Test.** `test_daemon_that_replaced_a_dead_mount_leaves_its_successor`.
