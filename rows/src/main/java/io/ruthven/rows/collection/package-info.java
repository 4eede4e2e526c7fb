/** Collections that never pause their thread to grow or to be copied. Owns no thread. */
@NullMarked
package io.ruthven.rows.collection;

import org.jspecify.annotations.NullMarked;
