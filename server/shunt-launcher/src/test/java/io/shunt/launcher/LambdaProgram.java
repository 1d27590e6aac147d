package io.shunt.launcher;

import java.util.function.IntSupplier;

/** Runs a lambda only if it has arguments. */
final class LambdaProgram {
    private LambdaProgram() {}

    public static void main(String[] arguments) {
        if (arguments.length > 0) {
            IntSupplier untrained = () -> arguments.length;
            System.out.println(untrained.getAsInt());
        }
    }
}
