package io.ruthven.loadgen.verify;

import java.util.function.Consumer;

/**
 * A cut or a read that claims to show the state at a log position.
 *
 * @param kind names the request in an error message
 * @param check runs on the verifier thread when the model holds exactly the fills at or below {@code position}, and
 *     throws {@link VerificationException} on a mismatch
 */
public record Observation(String kind, long position, Consumer<ReferenceModel> check) {}
