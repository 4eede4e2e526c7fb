/**
 * Turns the state at one log position into the parts of a cut. The sequencer only creates a {@link
 * io.ruthven.rows.cut.CutSource}; all encoding and hashing runs on the render pool. Shard servers use
 * only the {@link io.ruthven.rows.cut.PieceRenderer}.
 */
@NullMarked
package io.ruthven.rows.cut;

import org.jspecify.annotations.NullMarked;
