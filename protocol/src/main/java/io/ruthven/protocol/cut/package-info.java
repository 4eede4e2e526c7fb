/** The canonical cut format of {@code docs/cut-format.md}: its encoders and its verifying reader. Owns no thread. */
@NullMarked
package io.ruthven.protocol.cut;

import org.jspecify.annotations.NullMarked;
