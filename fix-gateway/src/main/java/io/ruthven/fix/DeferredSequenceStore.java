package io.ruthven.fix;

import java.io.IOException;
import java.util.Calendar;
import java.util.Collection;
import java.util.Date;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import quickfix.FileStore;
import quickfix.MessageStore;

/**
 * A message store whose inbound sequence number advances in memory and reaches the file only in {@link #commit}. After a
 * crash the session therefore asks the counterparty to resend every report that had no durable outcome.
 *
 * <p>Not {@code Closeable}, because QuickFIX/J would then close it before the final commit.
 */
final class DeferredSequenceStore implements MessageStore, AutoCloseable {
    /** Returns once every report delivered so far is acknowledged by the cluster or durably kept. */
    @FunctionalInterface
    interface Barrier {
        void awaitDurability() throws IOException;
    }

    private final FileStore file;
    private final Barrier barrier;
    private final IntConsumer beforeIncrement;
    private final AtomicInteger nextInbound;
    private boolean hasFailed;

    DeferredSequenceStore(FileStore file, Barrier barrier, IntConsumer beforeIncrement) throws IOException {
        this.file = file;
        this.barrier = barrier;
        this.beforeIncrement = beforeIncrement;
        this.nextInbound = new AtomicInteger(file.getNextTargetMsgSeqNum());
    }

    /** Persists the current inbound sequence number once the reports below it have durable outcomes. */
    synchronized void commit() throws IOException {
        if (hasFailed) {
            throw new IOException("the sequence number cannot advance past a batch of reports that failed");
        }
        // The session increments only after it has delivered a report, so the barrier covers all below this number.
        int sequenceNumber = nextInbound.get();
        hasFailed = true;
        barrier.awaitDurability();
        hasFailed = false;
        if (sequenceNumber != file.getNextTargetMsgSeqNum()) {
            file.setNextTargetMsgSeqNum(sequenceNumber);
        }
    }

    /** Commits first, because reports of the previous sequence cannot be requested again. */
    @Override
    public synchronized void reset() throws IOException {
        commit();
        file.reset();
        nextInbound.set(file.getNextTargetMsgSeqNum());
    }

    @Override
    public synchronized void refresh() throws IOException {
        file.refresh();
    }

    @Override
    public int getNextTargetMsgSeqNum() {
        return nextInbound.get();
    }

    @Override
    public void setNextTargetMsgSeqNum(int next) {
        nextInbound.set(next);
    }

    @Override
    public void incrNextTargetMsgSeqNum() {
        beforeIncrement.accept(nextInbound.get());
        nextInbound.incrementAndGet();
    }

    @Override
    public boolean set(int sequenceNumber, String message) throws IOException {
        return file.set(sequenceNumber, message);
    }

    @Override
    public void get(int first, int last, Collection<String> messages) throws IOException {
        file.get(first, last, messages);
    }

    @Override
    public int getNextSenderMsgSeqNum() throws IOException {
        return file.getNextSenderMsgSeqNum();
    }

    @Override
    public void setNextSenderMsgSeqNum(int next) throws IOException {
        file.setNextSenderMsgSeqNum(next);
    }

    @Override
    public void incrNextSenderMsgSeqNum() throws IOException {
        file.incrNextSenderMsgSeqNum();
    }

    @Override
    public Date getCreationTime() throws IOException {
        return file.getCreationTime();
    }

    @Override
    public Calendar getCreationTimeCalendar() throws IOException {
        return file.getCreationTimeCalendar();
    }

    @Override
    public synchronized void close() throws IOException {
        file.close();
    }
}
