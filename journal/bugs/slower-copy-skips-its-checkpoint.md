# A slower copy was not compared at a slice checkpoint

**Symptom.** After reports were admitted sooner, `copyWithAnErrorThatNoDigestShowsIsOutvotedAndRepaired` found no damaged copy.

**Wrong guess.** The repair had finished between two polls of the test. A trace showed that the copy was never found.

**Cause.** Two copies confirmed the file while the third was still encoding it. That one had reached the position, had no file and was writing none, so it
downloaded a peer's, and then dropped its own image. Its rows were compared only at the next cut. No answer was wrong, because reads and cuts need two
copies. At any size, the slowest copy of a slice could also download what it was about to compute.

**Fix.** `FileKeeper` obtains no file that the running copy is computing. The test is unchanged.
