/** Follows the change stream, and keeps figures and limits current. The thread {@code monitor} owns the book and the limits;
 * other threads pass it tasks. {@link io.ruthven.monitor.Monitor} is the entry point. */
@NullMarked
package io.ruthven.monitor;

import org.jspecify.annotations.NullMarked;
