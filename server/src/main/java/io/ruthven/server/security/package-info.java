/**
 * Principals, their credentials and the accepting side of the handshake; see docs/security.md. Handshakes run on the
 * acceptor loop, and the revocation check of a connection on the loop that owns it.
 */
@NullMarked
package io.ruthven.server.security;

import org.jspecify.annotations.NullMarked;
