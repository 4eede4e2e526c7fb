/**
 * The messages of an authenticated connection. A frame is a type byte, a varint request ID and the message's fields. A
 * response repeats the ID of its request; a notice that no request caused has ID 0. Owns no thread.
 */
@NullMarked
package io.ruthven.protocol.wire;

import org.jspecify.annotations.NullMarked;
