# `delete` skipped its check while the manifest was away

**Who found it.** A reading of the code.

**How it showed.** A finished folder lacked a part while its machines were off. `delete FOLDER` destroyed the only copies.

**The cause.** A 410 or a 404 was taken for leave to go on.

**The fix.** The folder must then be finished, with a checksum for each part and all the summary's rows. Only a run that is deleted already needs no check.

**The test.** The finder's script no longer shows it. The project has no test of its own for it yet.

**The cost.** A folder with no checksums must wait for the manifest.
