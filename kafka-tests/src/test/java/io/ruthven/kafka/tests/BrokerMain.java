package io.ruthven.kafka.tests;

import java.io.IOException;
import java.io.OutputStream;
import kafka.Kafka;
import kafka.tools.StorageTool;

/** The broker's process. It ends with its standard input, so that it cannot outlive a killed test. */
public final class BrokerMain {
    private BrokerMain() {}

    /** The argument is the broker's properties file. */
    public static void main(String[] arguments) {
        new Thread(BrokerMain::haltAtEndOfInput).start();
        StorageTool.execute(
                new String[] {"format", "--ignore-formatted", "-t", "cnV0aHZlbi1rYWZrYS10ZQ", "-c", arguments[0]},
                System.out);
        Kafka.main(arguments);
    }

    private static void haltAtEndOfInput() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            System.err.println("cannot read standard input: " + e);
        }
        Runtime.getRuntime().halt(0);
    }
}
