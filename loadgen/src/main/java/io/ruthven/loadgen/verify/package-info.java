/** Checks every acknowledgement, read and cut against a model that shares no logic with the replica. One verifier thread owns all state. */
@NullMarked
package io.ruthven.loadgen.verify;

import org.jspecify.annotations.NullMarked;
