package io.ruthven.client.read;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.ByteWriter;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.MarkRead;
import io.ruthven.protocol.command.Selection;
import io.ruthven.protocol.command.Selection.Accounts.Scope;
import io.ruthven.protocol.wire.ReferenceFilter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Looks accounts up on shard servers with as many markers as the keys need. Each marker has its own log position. */
final class DividedLookup {
    private static final int MAX_PREFIX_BYTES = 2;
    private static final int MAX_OPEN_READ_COUNT = 8;

    private DividedLookup() {}

    static CompletableFuture<ReadAnswer> lookUpAccounts(
            ReferenceFilter filter, Function<Selection, CompletableFuture<ReadAnswer>> reader) {
        List<List<String>> parts = divideKeys(filter.keys());
        Scope scope = filter.includesNumericNames() ? Scope.NUMERIC_NAMES : Scope.ONLY_KEYS;
        List<CompletableFuture<ReadAnswer>> answers = new ArrayList<>();
        answers.add(reader.apply(new Selection.Accounts(parts.get(0), scope)));
        for (int index = 1; index < parts.size(); index++) {
            Selection selection = new Selection.Accounts(parts.get(index), Scope.ONLY_KEYS);
            answers.add(
                    index < MAX_OPEN_READ_COUNT
                            ? reader.apply(selection)
                            : answers.get(index - MAX_OPEN_READ_COUNT).thenCompose(unused -> reader.apply(selection)));
        }
        return answers.size() == 1
                ? answers.get(0)
                : CompletableFuture.allOf(answers.toArray(CompletableFuture<?>[]::new))
                        .thenApply(unused -> mergeAnswers(answers));
    }

    /** Omits a key that alone exceeds a marker, because no name is that long. */
    private static List<List<String>> divideKeys(List<String> keys) {
        List<List<String>> parts = new ArrayList<>(List.of(new ArrayList<>()));
        int byteCount = 0;
        for (String key : keys) {
            int keyBytes = key.getBytes(StandardCharsets.UTF_8).length + MAX_PREFIX_BYTES;
            if (keyBytes <= MarkRead.MAX_KEY_BYTES) {
                if (byteCount + keyBytes > MarkRead.MAX_KEY_BYTES) {
                    parts.add(new ArrayList<>());
                    byteCount = 0;
                }
                parts.get(parts.size() - 1).add(key);
                byteCount += keyBytes;
            }
        }
        return parts;
    }

    private static ReadAnswer mergeAnswers(List<CompletableFuture<ReadAnswer>> completed) {
        Map<Integer, Account> accounts = new TreeMap<>();
        ReadAnswer latest = completed.get(0).join();
        for (CompletableFuture<ReadAnswer> future : completed) {
            ReadAnswer answer = future.join();
            new ByteReader(answer.bytes())
                    .readList(Account::decode)
                    .forEach(account -> accounts.put(account.id(), account));
            latest = answer.position() > latest.position() ? answer : latest;
        }
        ByteWriter merged = new ByteWriter().writeList(List.copyOf(accounts.values()), Account::encode);
        return new ReadAnswer(latest.watermark(), merged.toByteArray());
    }
}
