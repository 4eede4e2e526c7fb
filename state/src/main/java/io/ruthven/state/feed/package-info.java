/** Turns history records of version 4 into changes of rows and events. It reads no state, so any thread may run it. */
@NullMarked
package io.ruthven.state.feed;

import org.jspecify.annotations.NullMarked;
