/** What only the logs and checkpoints of earlier state machine versions need. */
@NullMarked
package io.ruthven.state.legacy;

import org.jspecify.annotations.NullMarked;
