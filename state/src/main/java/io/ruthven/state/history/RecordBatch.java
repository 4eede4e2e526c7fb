package io.ruthven.state.history;

/**
 * The arguments of several calls of {@link FillHistory#append}, by index. Every record has a key and is within the size
 * limits, and positions never decrease.
 */
public interface RecordBatch {
    long getPosition(int index);

    int getTradeDate(int index);

    long[] getHashes();

    byte[] getHeads();

    int getHeadOffset(int index);

    int getKeyLength(int index);

    int getHeadLength(int index);

    byte[] getTails();

    /** The tails are consecutive, so that of {@code index} ends at the offset for {@code index + 1}. */
    int getTailOffset(int index);
}
