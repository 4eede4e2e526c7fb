package io.ruthven.client;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.MarksVersion;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.wire.LiveMarks;
import io.ruthven.protocol.wire.Query;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Loads instruments, accounts and marks. Each method blocks while the client is full, and is safe to repeat. */
public final class ReferenceDataLoader {
    private ReferenceDataLoader() {}

    /** Returns one result per instrument, in order. */
    public static CompletableFuture<List<Result>> loadInstruments(RuthvenClient client, List<Instrument> instruments) {
        return submitAll(client, instruments.stream().map(PutInstrument::new));
    }

    /** Returns one result per account, in order. */
    public static CompletableFuture<List<Result>> loadAccounts(RuthvenClient client, List<Account> accounts) {
        return submitAll(client, accounts.stream().map(PutAccount::new));
    }

    /** Returns the result of the command that makes {@code version} visible, or of the chunk that prevented it. */
    public static CompletableFuture<Result> loadMarks(RuthvenClient client, MarksVersion version) {
        return loadMarks(client, version, "", null);
    }

    /**
     * Loads {@code version} as changes to {@code baseVersion}, or by itself if that is empty.
     *
     * @param asOf when the marks were observed, with the offset that gives their trade date; null for now
     */
    public static CompletableFuture<Result> loadMarks(
            RuthvenClient client, MarksVersion version, String baseVersion, @Nullable OffsetDateTime asOf) {
        return submitAll(client, version.toCommands(baseVersion, asOf).stream())
                .thenApply(ReferenceDataLoader::selectMarksResult);
    }

    /** Internal: returns the result of a version, given those of {@link MarksVersion#toCommands}. */
    public static Result selectMarksResult(List<Result> results) {
        Result commit = results.get(results.size() - 1);
        return commit.reason() == Reason.MARKS_INCOMPLETE
                ? results.stream()
                        .filter(result -> !result.isSuccess())
                        .findFirst()
                        .orElse(commit)
                : commit;
    }

    /** Returns the marks that a cut at the answer's position would have. */
    public static CompletableFuture<Versioned<LiveMarks>> readLiveMarks(RuthvenClient client) {
        return client.query(new Query.LiveMarks())
                .thenApply(
                        answer -> new Versioned<>(answer.position(), LiveMarks.decode(new ByteReader(answer.value()))));
    }

    /** Results arrive in submission order, so all futures are complete when the last one is. */
    private static CompletableFuture<List<Result>> submitAll(RuthvenClient client, Stream<? extends Command> commands) {
        List<CompletableFuture<Result>> futures = commands.map(client::submit).toList();
        return futures.isEmpty()
                ? CompletableFuture.completedFuture(List.of())
                : futures.get(futures.size() - 1)
                        .thenApply(last ->
                                futures.stream().map(CompletableFuture::join).toList());
    }
}
