/** The cut formats of {@code docs/cut-format.md} and {@code docs/cut-format-2.md}: encoders and a verifying reader. Owns no thread. */
@NullMarked
package io.ruthven.protocol.cut;

import org.jspecify.annotations.NullMarked;
