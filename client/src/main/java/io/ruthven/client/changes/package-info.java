/** The change stream and the live book. The subscriber owns the cursor, so any replica can serve the next page. */
@NullMarked
package io.ruthven.client.changes;

import org.jspecify.annotations.NullMarked;
