/** Exact integers and decimals. Nothing here rounds or wraps. Owns no thread. */
@NullMarked
package io.ruthven.protocol.number;

import org.jspecify.annotations.NullMarked;
