/** The command that checks the promises of docs/guarantees.md on real processes. It runs on the main thread. */
@NullMarked
package io.ruthven.faults;

import org.jspecify.annotations.NullMarked;
