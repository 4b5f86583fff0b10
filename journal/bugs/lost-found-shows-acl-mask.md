# Lost+found showed the mask of an ACL as the rights of the group

**Found by** an independent tester, a model. A `chmod` to the listed mode opened a private file to its group.

**Cause.** The entry stored the mode, whose group bits are the mask.

**Fix.** It stores the mode that the file would have without its ACL.

**Cost.** None.

**Tests.** `test_lost_found_shows_the_mode_without_the_mask_of_an_acl`.
