package io.shunt.protocol.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An empty file whose name is {@code prefix} and a value. It has no data block that a full or bad disk could affect. */
public record MarkerFile(Path directory, String prefix) {
    /** Returns null if there is no such file. */
    public @Nullable String readValue() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.startsWith(prefix))
                    .map(name -> name.substring(prefix.length()))
                    .max(String::compareTo)
                    .orElse(null);
        }
    }

    /** Replaces the value atomically and durably. */
    public void writeValue(String value) throws IOException {
        String previousValue = readValue();
        Path file = directory.resolve(prefix + value);
        if (previousValue == null) {
            Files.createFile(file);
        } else {
            Files.move(directory.resolve(prefix + previousValue), file, StandardCopyOption.ATOMIC_MOVE);
        }
        DurableFiles.sync(directory);
    }
}
