/**
 * The index from a key's fingerprint, the top 48 bits of its hash, to the history blocks that may hold it. The
 * sequencer inserts into a memtable and probes; one worker writes frozen memtables to index files
 * and merges them into a single packed table. Other threads probe through an {@code IndexView}.
 */
@NullMarked
package io.ruthven.history.index;

import org.jspecify.annotations.NullMarked;
