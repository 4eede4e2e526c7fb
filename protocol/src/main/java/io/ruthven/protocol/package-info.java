/** Byte-level encoding shared by every format. All fixed-width integers are little-endian. Owns no thread. */
@NullMarked
package io.ruthven.protocol;

import org.jspecify.annotations.NullMarked;
