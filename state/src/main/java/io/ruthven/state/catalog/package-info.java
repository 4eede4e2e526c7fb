/**
 * The replicated state other than positions and the fill history. The sequencer mutates a catalog by replacing
 * references to immutable maps, so {@code copy} takes constant time and another thread may read the copy.
 */
@NullMarked
package io.ruthven.state.catalog;

import org.jspecify.annotations.NullMarked;
