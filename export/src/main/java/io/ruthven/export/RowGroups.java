package io.ruthven.export;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.AttributeOwner;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.Dimension;
import io.ruthven.protocol.cut.InvalidSelectionException;
import io.ruthven.protocol.cut.RowBatch;
import io.ruthven.protocol.cut.RowCodec;
import io.ruthven.protocol.cut.RowKey;
import io.ruthven.protocol.cut.RowSelection;
import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** The rows of a cut, divided in one pass by the values of a {@link Dimension}, such as the clearing member. */
public final class RowGroups implements AutoCloseable {
    /** Each group becomes a file. */
    public static final int MAX_GROUP_COUNT = 65_536;

    private final Spool spool;

    /** Values that differ only in letter case are one group, as they are one selection. */
    private final SortedMap<String, Group> groupsByValue = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

    private RowGroups(Spool spool) {
        this.spool = spool;
    }

    /**
     * Reads the selected rows of {@code cut}. The result takes over {@code spool}.
     *
     * @throws InvalidSelectionException if the cut lacks the dimension, or that has too many values
     */
    public static RowGroups groupRows(Cut cut, RowSelection selection, String dimensionName, Spool spool)
            throws IOException {
        RowGroups groups = new RowGroups(spool);
        try {
            groups.addRows(cut, RowSource.of(cut, selection), Dimension.decode(cut, dimensionName));
            return groups;
        } catch (IOException | RuntimeException e) {
            spool.close();
            throw e;
        }
    }

    /** Returns the groups that have rows. The empty value has the rows without one. */
    public SortedMap<String, Group> getGroups() {
        return Collections.unmodifiableSortedMap(groupsByValue);
    }

    @Override
    public void close() {
        spool.close();
    }

    private void addRows(Cut cut, RowSource source, Dimension dimension) throws IOException {
        boolean isOfAccounts = dimension.owner() == AttributeOwner.ACCOUNT;
        int[] ownerIds = isOfAccounts
                ? cut.streamAccountEntries().mapToInt(AccountEntry::getId).toArray()
                : cut.decodeInstruments().stream().mapToInt(Instrument::id).toArray();
        Map<String, Group> groupsByExactValue = new HashMap<>();
        IntFunction<Group> groupFinder = ownerId -> groupsByExactValue.computeIfAbsent(
                dimension.values().get(Arrays.binarySearch(ownerIds, ownerId)), value -> getGroup(dimension, value));
        source.processBlocks(RowCodec.CHUNK_ROW_COUNT, true, 2, () -> new RowSource.Encoder() {
            private RowBlock block = new RowBlock(0);

            @Override
            public void encodeBlock(RowBlock next) {
                block = next;
            }

            @Override
            public void writeBlock() {
                RowBatch rows = block.rows();
                int row = 0;
                for (AccountEntry account : block.accounts()) {
                    Group accountGroup = isOfAccounts ? groupFinder.apply(account.getId()) : null;
                    for (; row < rows.getRowCount() && rows.getAccountId(row) == account.getId(); row++) {
                        Group group =
                                accountGroup != null ? accountGroup : groupFinder.apply(rows.getInstrumentId(row));
                        group.addRow(account, rows, row);
                    }
                }
            }
        });
    }

    private Group getGroup(Dimension dimension, String value) {
        Group group = groupsByValue.computeIfAbsent(value, absent -> new Group(groupsByValue.size()));
        if (groupsByValue.size() > MAX_GROUP_COUNT) {
            throw new InvalidSelectionException(
                    "the rows have more than " + MAX_GROUP_COUNT + " values of " + dimension.name());
        }
        return group;
    }

    /** The rows with one value. A record is a row, preceded by its account unless that is the previous row's. */
    public final class Group extends RowSource {
        private final int index;
        private long rowCount;
        private int lastAccountId;

        private Group(int index) {
            this.index = index;
        }

        public long getRowCount() {
            return rowCount;
        }

        @Override
        long getMaxRowCount() {
            return rowCount;
        }

        @Override
        ObjIntConsumer<RowBlock> openReader(boolean needsAccounts) {
            return new GroupReader(spool.readPartition(index))::readBlock;
        }

        private void addRow(AccountEntry account, RowBatch rows, int row) {
            spool.addRecord(index, writer -> {
                writer.writeBoolean(account.getId() != lastAccountId);
                if (account.getId() != lastAccountId) {
                    account.encode(writer);
                }
                writer.writeVarLong(rows.getInstrumentId(row)).writeSignedVarLong(rows.getQuantity(row));
                writer.writeSignedVarLong(rows.getCashHigh(row)).writeSignedVarLong(rows.getCashLow(row));
            });
            lastAccountId = account.getId();
            rowCount++;
        }
    }

    private static final class GroupReader {
        private final Iterator<ByteReader> runs;
        private ByteReader reader = new ByteReader(new byte[0]);
        private @Nullable AccountEntry lastAccount;

        GroupReader(Iterator<ByteReader> runs) {
            this.runs = runs;
        }

        void readBlock(RowBlock block, int maxRowCount) {
            while (block.rows().getRowCount() < maxRowCount && (reader.hasRemaining() || runs.hasNext())) {
                reader = reader.hasRemaining() ? reader : runs.next();
                AccountEntry account =
                        reader.readBoolean() ? AccountEntry.decode(reader) : Objects.requireNonNull(lastAccount);
                lastAccount = account;
                block.addRow(
                        account,
                        RowKey.pack(account.getId(), reader.readVarInt(Integer.MAX_VALUE)),
                        reader.readSignedVarLong(),
                        reader.readSignedVarLong(),
                        reader.readSignedVarLong());
            }
        }
    }
}
