/** The leader's staged plans; see docs/staged-plans.md. It runs on the sequencer, and gives long tasks to one worker. */
@NullMarked
package io.ruthven.server.staging;

import org.jspecify.annotations.NullMarked;
