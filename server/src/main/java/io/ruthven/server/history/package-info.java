/** Answers queries on the fill history. A query starts on the sequencer; disk reads and scans run on workers. */
@NullMarked
package io.ruthven.server.history;

import org.jspecify.annotations.NullMarked;
