/**
 * Client connections: decoding, authorization, validation and back-pressure. Each connection belongs to one session
 * loop or bulk loop, which keeps its system calls and its TLS work off the sequencer.
 */
@NullMarked
package io.ruthven.server.session;

import org.jspecify.annotations.NullMarked;
