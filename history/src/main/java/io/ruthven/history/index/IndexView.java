package io.ruthven.history.index;

import io.ruthven.state.history.KeyFilter;

/**
 * All that other threads see of the index, published as one reference so that no key can fall between its parts. The
 * index replaces a view before it recycles any of its arrays.
 *
 * @param newKeys covers {@code active} and every later memtable; only the owner may use it
 */
record IndexView(FrozenEntries frozen, Memtable active, KeyFilter newKeys) {}
