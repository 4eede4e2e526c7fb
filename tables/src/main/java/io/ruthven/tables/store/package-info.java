/** Objects in a directory or on S3. Every call blocks, and any thread may make it. */
@NullMarked
package io.ruthven.tables.store;

import org.jspecify.annotations.NullMarked;
