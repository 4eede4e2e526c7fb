/**
 * Renders, confirms, caches and serves cuts.
 *
 * <p>The sequencer thread starts renders and handles checksum reports. Parts go from the render pool to the bulk loops
 * without passing through the sequencer.
 */
@NullMarked
package io.ruthven.server.cut;

import org.jspecify.annotations.NullMarked;
