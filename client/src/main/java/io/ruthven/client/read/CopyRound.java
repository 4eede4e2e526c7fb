package io.ruthven.client.read;

import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Response.Answer;
import io.ruthven.protocol.wire.Response.Failure;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * Obtains an answer for each of some slices, and asks each copy at most once. A copy that fails or exceeds the timeout
 * passes its slices to their next copies. Its late answer still counts.
 */
final class CopyRound {
    /**
     * @param copiesGetter returns the servers of a slice, in the order of preference
     * @param requestFactory creates the request for the slices of one server
     * @param isNotFoundFinal whether {@link ErrorCode#NOT_FOUND} holds for every copy
     */
    record Target(
            List<Integer> slices,
            IntFunction<List<Integer>> copiesGetter,
            Function<List<Integer>, Request.Read> requestFactory,
            boolean isNotFoundFinal) {}

    private final ServerLinks links;
    private final Target target;
    private final Retries.Attempt attempt;

    /** For each unanswered slice, the copies that have not been asked. */
    private final Map<Integer, List<Integer>> remainingCopies = new TreeMap<>();

    private final List<Answer> answers = new ArrayList<>();
    private final CompletableFuture<List<Answer>> result = new CompletableFuture<>();
    private Failure failure = new Failure(ErrorCode.UNAVAILABLE, "");

    private CopyRound(ServerLinks links, Target target, Retries.Attempt attempt) {
        this.links = links;
        this.target = target;
        this.attempt = attempt;
    }

    /** The answers cover every slice, and may repeat some. The failure is retryable if that of any copy was. */
    static CompletableFuture<List<Answer>> startRound(ServerLinks links, Target target, Retries.Attempt attempt) {
        CopyRound round = new CopyRound(links, target, attempt);
        for (int slice : target.slices) {
            round.remainingCopies.put(slice, new ArrayList<>(target.copiesGetter.apply(slice)));
        }
        round.askNextCopies(target.slices);
        return round.result;
    }

    private void askNextCopies(List<Integer> slices) {
        Map<Integer, List<Integer>> slicesByServer = new TreeMap<>();
        for (int slice : slices) {
            List<Integer> copies = remainingCopies.get(slice);
            if (copies == null || result.isDone()) {
                continue;
            }
            if (copies.isEmpty()) {
                String cause = failure.message().isEmpty() ? "the configuration lists none of them" : failure.message();
                result.completeExceptionally(new RequestFailedException(
                        failure.code(), "no server with slice " + slice + " answered: " + cause));
                return;
            }
            Integer serverId =
                    copies.stream().min(Comparator.comparing(links::isAvoided)).orElseThrow();
            copies.remove(serverId);
            slicesByServer.computeIfAbsent(serverId, id -> new ArrayList<>()).add(slice);
        }
        slicesByServer.forEach(this::askCopy);
    }

    private void askCopy(int serverId, List<Integer> slices) {
        boolean[] isOverdue = {false};
        Runnable onTimeout = () -> {
            isOverdue[0] = true;
            attempt.recordTimeout();
            recordFailure(new Failure(ErrorCode.UNAVAILABLE, "the request to server " + serverId + " timed out"));
            askNextCopies(slices);
        };
        links.sendRead(serverId, target.requestFactory.apply(slices), attempt.getTimeoutNs(), onTimeout, response -> {
            if (!acceptResponse(slices, response) && !isOverdue[0]) {
                askNextCopies(slices);
            }
        });
    }

    /** Returns false if {@code slices} need another copy. */
    private boolean acceptResponse(List<Integer> slices, Response response) {
        if (result.isDone()) {
            return true;
        }
        if (response instanceof Answer answer) {
            answers.add(answer);
            slices.forEach(remainingCopies::remove);
            if (remainingCopies.isEmpty()) {
                result.complete(answers);
            }
            return true;
        }
        if (response instanceof Failure refusal) {
            if (refusal.code() == ErrorCode.NOT_FOUND && target.isNotFoundFinal) {
                return result.completeExceptionally(new RequestFailedException(refusal.code(), refusal.message()));
            }
            recordFailure(refusal);
        }
        return false;
    }

    private void recordFailure(Failure latest) {
        if (failure.message().isEmpty()
                || latest.code().isRetryable()
                || !failure.code().isRetryable()) {
            failure = latest;
        }
    }
}
