/** Reads the fill history. Pages are decoded on an executor of the caller, off the client's event loop. */
@NullMarked
package io.ruthven.client.history;

import org.jspecify.annotations.NullMarked;
