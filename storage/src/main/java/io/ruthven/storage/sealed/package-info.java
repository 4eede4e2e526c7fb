/**
 * Immutable files of checksummed 4 KiB blocks: checkpoints, history segments and index files. Their bytes depend only
 * on their name and payload. Owns no thread; runs on worker pools.
 */
@NullMarked
package io.ruthven.storage.sealed;

import org.jspecify.annotations.NullMarked;
