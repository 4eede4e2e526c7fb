/** The contents of fill history records, as stored by replicas and read by exports and archives. Owns no thread. */
@NullMarked
package io.ruthven.protocol.history;

import org.jspecify.annotations.NullMarked;
