/** Publishes cuts as tables: slices in parallel on threads of their own, then one step that makes the cut visible. */
@NullMarked
package io.ruthven.tables.publish;

import org.jspecify.annotations.NullMarked;
