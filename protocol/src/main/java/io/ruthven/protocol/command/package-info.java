/**
 * Log commands, their results and the reference data that they carry, with one canonical encoding each. A constructor
 * rejects what is invalid in any state; the state machine decides the rest. Owns no thread.
 */
@NullMarked
package io.ruthven.protocol.command;

import org.jspecify.annotations.NullMarked;
