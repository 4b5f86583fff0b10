# A mount of 0.1.0 marked nothing and read lost bytes as zeros

The upgrade notes described it; a model compiled it into the list of bugs. That version knows no marks.

Its aborted writers now leave an [unreported loss](unreported-loss.md), and the server refuses its opens for reading of an incomplete file.
A descriptor that it had open before the mark still reads zeros, because it fills unwritten stripes without asking a server.
`test_earlier_descriptor_on_a_mount_of_the_first_release_reads_no_zeros` shows that, as an expected failure.

Cost: such a mount cannot read the committed bytes either. Test: `test_mount_of_the_first_release_saves_and_reads_no_zeros`.
