package io.ruthven.cli;

import io.ruthven.cli.frame.JsonObject;
import java.io.PrintWriter;
import java.io.Writer;
import java.math.BigDecimal;

/** Loads the classes that most commands need. {@code bin/ruthven} runs it once to write a class-data sharing archive. */
public final class ClassArchiveTraining {
    private ClassArchiveTraining() {}

    public static void main(String[] arguments) {
        PrintWriter discarded = new PrintWriter(Writer.nullWriter());
        Main.runCommand(discarded, discarded, "--help");
        new JsonObject().put("cash", BigDecimal.ONE).put("var", 1.5).writeJson(discarded);
    }
}
