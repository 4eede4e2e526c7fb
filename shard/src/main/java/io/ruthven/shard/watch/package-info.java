/** Reports the values of each watch to the leader. Row threads read them, and the client's loop sends them. */
@NullMarked
package io.ruthven.shard.watch;

import org.jspecify.annotations.NullMarked;
