/**
 * A replica's files behind an interface, on a real disk or in memory with fault injection. Owns no thread. Every method
 * may block, so only worker pools and start-up code call them.
 */
@NullMarked
package io.ruthven.storage.file;

import org.jspecify.annotations.NullMarked;
