package io.ruthven.cli.load;

import io.ruthven.cli.load.sort.SortedRun;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutAccounts;
import io.ruthven.protocol.command.UpdateAccount;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.LongStream;

/** The records by which the rows of {@code load accounts} are sorted by ID, and their batches. */
record AccountRecords(IntPredicate isDefined, boolean canUpdateFields) implements SortedInput.Encoder {
    static final Set<UpdateAccount.Field> ALL_FIELDS = Set.of(UpdateAccount.Field.values());

    private record AccountBatch(PutAccounts command, long[] lineNumbers) implements BatchSubmitter.Batch {
        @Override
        public List<PutAccount> listSingleCommands() {
            return command.listAccounts().stream().map(PutAccount::new).toList();
        }
    }

    @Override
    public int getPartition(Command command) {
        return 0;
    }

    @Override
    public long getKey(Command command) {
        return ((UpdateAccount) command).account().id();
    }

    @Override
    public void encodeValue(Command command, ByteWriter value) {
        command.encodeBody(value);
    }

    @Override
    public boolean mayRepeat(byte[] firstValue, byte[] value) {
        return Account.decode(new ByteReader(firstValue)).equals(Account.decode(new ByteReader(value)));
    }

    /** A row that keeps a field of an existing account goes to {@code lines}, as all do unless {@code usesBatches}. */
    List<BatchSubmitter.Batch> createBatches(SortedRun run, boolean usesBatches, LineQueue lines) {
        List<BatchSubmitter.Batch> batches = new ArrayList<>();
        PutAccounts.Builder builder = new PutAccounts.Builder();
        LongStream.Builder lineNumbers = LongStream.builder();
        for (int index = 0; index < run.getRecordCount(); index++) {
            ByteReader value = run.openValue(index);
            long lineNumber = value.readVarLong();
            UpdateAccount update = (UpdateAccount) CommandType.UPDATE_ACCOUNT.decodeBody(value);
            Account account = update.account();
            if (!usesBatches
                    || (isDefined.test(account.id()) && !update.statedFields().equals(ALL_FIELDS))) {
                lines.addCommand(lineNumber, canUpdateFields ? update : new PutAccount(account));
                continue;
            }
            while (!builder.tryAddAccount(account)) {
                batches.add(new AccountBatch(
                        builder.takeCommand(), lineNumbers.build().toArray()));
                lineNumbers = LongStream.builder();
            }
            lineNumbers.add(lineNumber);
        }
        if (builder.getAccountCount() > 0) {
            batches.add(
                    new AccountBatch(builder.takeCommand(), lineNumbers.build().toArray()));
        }
        return batches;
    }
}
