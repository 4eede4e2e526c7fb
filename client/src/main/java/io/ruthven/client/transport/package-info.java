/** Authenticated outgoing connections, for clients and for replicas. Each belongs to the event loop that opened it. */
@NullMarked
package io.ruthven.client.transport;

import org.jspecify.annotations.NullMarked;
