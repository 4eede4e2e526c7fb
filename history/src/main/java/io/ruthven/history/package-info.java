/**
 * The fill history on disk: a log of records in 4 KiB blocks, a cache of the newest blocks, and exact lookups through
 * {@link io.ruthven.history.index}. The sequencer appends and looks up; one worker writes and a pool reads cold blocks.
 */
@NullMarked
package io.ruthven.history;

import org.jspecify.annotations.NullMarked;
