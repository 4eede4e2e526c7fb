/** The division of accounts into slices, the map of their copies, and the digests of their rows. */
@NullMarked
package io.ruthven.protocol.slice;

import org.jspecify.annotations.NullMarked;
