/**
 * The index from a key's fingerprint, the top 48 bits of its hash, to the history blocks that may hold it. The
 * sequencer inserts into a memtable or a counter range, and probes; one worker writes frozen memtables to index files
 * and merges them into a single packed table. The two threads share only data that is immutable meanwhile.
 */
@NullMarked
package io.ruthven.history.index;

import org.jspecify.annotations.NullMarked;
