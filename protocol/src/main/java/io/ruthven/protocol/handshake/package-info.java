/** The frames that authenticate a connection before any other traffic; see docs/wire-protocol.md. Owns no thread. */
@NullMarked
package io.ruthven.protocol.handshake;

import org.jspecify.annotations.NullMarked;
