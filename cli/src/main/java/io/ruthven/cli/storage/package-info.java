/** Lets a command that works on a directory take an S3 URL instead. It runs on the main thread. */
@NullMarked
package io.ruthven.cli.storage;

import org.jspecify.annotations.NullMarked;
