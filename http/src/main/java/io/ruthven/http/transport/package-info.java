/**
 * HTTP/1.1 on Netty. One event loop owns all connections, so one without an admitted request costs no thread. An
 * {@code Exchange} gives the thread of an admitted request blocking access to its body and response.
 */
@NullMarked
package io.ruthven.http.transport;

import org.jspecify.annotations.NullMarked;
