package io.ruthven.fix;

import io.ruthven.client.RuthvenClient;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Result;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What the gateway needs from a cluster. */
public interface Cluster {
    /** Submits a command, blocking while too many are in flight. */
    CompletableFuture<Result> submit(Command command);

    List<Account> fetchAccounts();

    List<Instrument> fetchInstruments();

    static Cluster of(RuthvenClient client) {
        return new Cluster() {
            @Override
            public CompletableFuture<Result> submit(Command command) {
                return client.submit(command);
            }

            @Override
            public List<Account> fetchAccounts() {
                return client.listAccounts().join().value();
            }

            @Override
            public List<Instrument> fetchInstruments() {
                return client.listInstruments().join().value();
            }
        };
    }
}
