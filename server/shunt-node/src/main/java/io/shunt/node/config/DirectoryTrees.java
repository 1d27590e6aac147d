package io.shunt.node.config;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** Operations on a directory with everything in it. */
public final class DirectoryTrees {
    private DirectoryTrees() {}

    /** Copies the directories and regular files with their permissions, over any that exist. */
    public static void copy(Path source, Path target) throws IOException {
        for (Path path : list(source)) {
            Path copy = target.resolve(source.relativize(path));
            if (Files.isRegularFile(path) || (Files.isDirectory(path) && !Files.exists(copy))) {
                Files.createDirectories(requireNonNull(copy.toAbsolutePath().getParent()));
                Files.copy(path, copy, StandardCopyOption.COPY_ATTRIBUTES, StandardCopyOption.REPLACE_EXISTING);
            }
        }
    }

    /** Deletes the tree if it exists, without following symbolic links. */
    public static void delete(Path directory) throws IOException {
        for (Path path : list(directory).reversed()) {
            Files.delete(path);
        }
    }

    /** Returns each directory before its content, and nothing if {@code directory} does not exist. */
    public static List<Path> list(Path directory) throws IOException {
        if (!Files.exists(directory)) {
            return List.of();
        }
        try (Stream<Path> paths = Files.walk(directory)) {
            return paths.toList();
        }
    }
}
