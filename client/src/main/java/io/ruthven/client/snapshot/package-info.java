/**
 * The snapshots and cuts of a live book that follows the feed. Rows render on the book's executor, and futures complete
 * there or on an event loop.
 */
@NullMarked
package io.ruthven.client.snapshot;

import org.jspecify.annotations.NullMarked;
