package io.ruthven.fix;

import io.ruthven.client.HistoryToken;
import io.ruthven.client.NameResolver;
import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.IdRecipe;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the gateway needs from a cluster. */
public interface Cluster {
    /** The client has capacity for this many commands. */
    int MAX_SUBMISSION_COUNT = 4096;

    /** Submits a command, blocking while too many are in flight. */
    CompletableFuture<Result> submit(Command command);

    /** Submits up to {@link #MAX_SUBMISSION_COUNT} commands, so that a timeout of one also ends the later ones. */
    default List<CompletableFuture<Result>> submitAll(List<Command> commands) {
        return commands.stream().map(this::submit).toList();
    }

    /** Returns at least the accounts that have one of {@code names}, each once. */
    List<Account> fetchAccounts(List<String> names);

    List<Instrument> fetchInstruments();

    /** Returns a position that changes whenever an account or instrument does. */
    long fetchReferencePosition();

    /** Returns the booking with this identity, or nothing if no open trade date has it. */
    CompletableFuture<Optional<Command>> findBooking(FillId id);

    /** Returns the text of the logged recipe. Requires state machine version 4. */
    Optional<String> findRecipe(int source, LocalDate tradeDate);

    /** Returns an entry for each open trade date with bookings of {@code source}, which must be one of the credential's. */
    List<SourceStatistics> fetchStatistics(int source);

    /** Returns a token that covers every result so far, or null before the first contact. */
    @Nullable
    HistoryToken getHistoryToken();

    /** Returns false if a restore or a rollback has replaced the history of {@code token}. */
    boolean containsHistory(HistoryToken token);

    static Cluster of(RuthvenClient client) {
        return new Cluster() {
            @Override
            public CompletableFuture<Result> submit(Command command) {
                return client.submit(command);
            }

            @Override
            public List<CompletableFuture<Result>> submitAll(List<Command> commands) {
                // Timeouts run on the event loop too, so none can fall between two of the commands.
                return Futures.awaitResult(client.trackCall(
                        CompletableFuture.supplyAsync(() -> Cluster.super.submitAll(commands), client.getLoop())));
            }

            @Override
            public List<Account> fetchAccounts(List<String> names) {
                return Futures.awaitResult(new NameResolver(client).selectAccounts(names, false));
            }

            @Override
            public List<Instrument> fetchInstruments() {
                return Futures.awaitResult(client.listInstruments()).value();
            }

            @Override
            public long fetchReferencePosition() {
                return new ByteReader(Futures.awaitResult(client.query(Query.Table.REFERENCE_POSITION))
                                .value())
                        .readVarLong();
            }

            @Override
            public CompletableFuture<Optional<Command>> findBooking(FillId id) {
                // A credential of another source may not ask. Its booking is then rejected.
                return client.getHistoryClient()
                        .findFill(id)
                        .handle((entry, failure) -> hasFailedWith(failure, ErrorCode.FORBIDDEN)
                                ? Optional.empty()
                                : entry.map(HistoryEntry::command));
            }

            @Override
            public Optional<String> findRecipe(int source, LocalDate tradeDate) {
                return Optional.of(Futures.awaitResult(
                                        client.query(new Query.Recipe(source, (int) tradeDate.toEpochDay())))
                                .value())
                        .filter(answer -> answer.length > 0)
                        .map(answer -> IdRecipe.decode(new ByteReader(answer)).text());
            }

            @Override
            public List<SourceStatistics> fetchStatistics(int source) {
                return Futures.awaitResult(client.listSources()).value().stream()
                        .filter(statistics -> statistics.source() == source)
                        .toList();
            }

            @Override
            public @Nullable HistoryToken getHistoryToken() {
                return client.getHistoryToken();
            }

            @Override
            public boolean containsHistory(HistoryToken token) {
                return Futures.awaitResult(client.verifyHistory(token)
                        .handle((result, failure) -> !hasFailedWith(failure, ErrorCode.HISTORY_CONFLICT)));
            }
        };
    }

    /** Returns whether there is a {@code failure}, and throws one that does not have {@code expectedCode}. */
    private static boolean hasFailedWith(@Nullable Throwable failure, ErrorCode expectedCode) {
        if (failure != null && RequestFailedException.fromCause(failure).getCode() != expectedCode) {
            throw RequestFailedException.fromCause(failure);
        }
        return failure != null;
    }
}
