/** End of day, as a user of the public client. {@link io.ruthven.eod.EndOfDayJob} blocks the thread that calls it. */
@NullMarked
package io.ruthven.eod;

import org.jspecify.annotations.NullMarked;
