/**
 * Decides and applies the commands that change positions. Any thread may prepare a {@code PreparedBatch}; the rest runs on
 * the sequencer. {@code Transaction}, {@code TradeRules} and {@code CorporateActionPlan} hold the rules, in plain
 * decimal arithmetic. {@code FillFastPath} applies the fills that certainly succeed and decides nothing else.
 */
@NullMarked
package io.ruthven.state.booking;

import org.jspecify.annotations.NullMarked;
