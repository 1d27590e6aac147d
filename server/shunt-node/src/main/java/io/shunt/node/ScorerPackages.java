package io.shunt.node;

import static java.util.Objects.requireNonNull;

import io.shunt.api.ErrorCode;
import io.shunt.api.Limits;
import io.shunt.api.ShuntException;
import io.shunt.node.config.ClusterFile;
import io.shunt.node.config.DirectoryTrees;
import io.shunt.node.config.ScorerConfig;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.LocalDateTime;
import java.util.List;
import java.util.zip.Deflater;
import java.util.zip.ZipEntry;
import java.util.zip.ZipException;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;

/** Writes and reads scorer packages: zip files with {@code scorers.yaml} and the class paths that it names. Calls block. */
public final class ScorerPackages {
    private static final int MAX_MANIFEST_BYTES = 1 << 20;
    private static final LocalDateTime ENTRY_TIME = LocalDateTime.of(2000, 1, 1, 0, 0);

    private ScorerPackages() {}

    /** Packs a version of a {@link FileScorerArchive}. Equal files give equal bytes, so a transfer can continue from another worker. */
    public static void writePackage(ScorerArchive.Version version, Path packageFile) throws IOException {
        Path directory = version.baseDirectory();
        try (var zip = new ZipOutputStream(new BufferedOutputStream(Files.newOutputStream(packageFile)))) {
            // Jars and models hardly compress, and the workers that pack them are serving queries.
            zip.setLevel(Deflater.NO_COMPRESSION);
            for (Path path : DirectoryTrees.list(directory).stream()
                    .sorted()
                    .skip(1)
                    .filter(file -> !file.equals(directory.resolve(FileScorerArchive.UPLOAD_MARKER_NAME)))
                    .toList()) {
                boolean isDirectory = Files.isDirectory(path);
                var entry = new ZipEntry(directory.relativize(path) + (isDirectory ? "/" : ""));
                entry.setTimeLocal(ENTRY_TIME);
                zip.putNextEntry(entry);
                if (!isDirectory) {
                    Files.copy(path, zip);
                }
            }
        }
    }

    /**
     * Unpacks {@code packageFile} into the empty {@code directory}, and returns its scorers, whose class paths are relative to that.
     *
     * @throws ShuntException if the package is invalid or past a limit
     */
    static List<ScorerConfig> unpackScorers(Path packageFile, Path directory, long maxBytes) throws IOException {
        try (var zip = new ZipFile(packageFile.toFile())) {
            checkLimit("entries", zip.size(), Limits.MAX_SCORER_PACKAGE_FILE_COUNT);
            long byteCount = 0;
            for (ZipEntry entry : zip.stream().toList()) {
                byteCount += unpackEntry(zip, entry, resolveName(directory, entry.getName()), maxBytes - byteCount + 1);
                checkLimit("unpacked bytes", byteCount, maxBytes);
            }
        } catch (ZipException | IllegalArgumentException e) {
            throw ShuntException.invalidArgument("the scorer package is no valid zip file: " + e.getMessage());
        } catch (FileAlreadyExistsException e) {
            throw ShuntException.invalidArgument(
                    "the scorer package has the name '%s' twice".formatted(directory.relativize(Path.of(e.getFile()))));
        }
        List<ScorerConfig> scorers = readManifest(directory.resolve(FileScorerArchive.MANIFEST_NAME));
        long copiedBytes = 0;
        long copiedCount = 0;
        for (String entry :
                scorers.stream().flatMap(scorer -> scorer.classPath().stream()).toList()) {
            Path path = resolveName(directory, entry);
            if (!Files.exists(path)) {
                throw ShuntException.invalidArgument("the scorer package lacks the class_path entry '" + entry + "'");
            }
            // A worker copies an entry for each scorer that names it.
            for (Path file : DirectoryTrees.list(path)) {
                copiedBytes += Files.isRegularFile(file) ? Files.size(file) : 0;
                copiedCount++;
            }
            checkLimit("bytes on its class paths", copiedBytes, maxBytes);
            checkLimit("files on its class paths", copiedCount, Limits.MAX_SCORER_PACKAGE_FILE_COUNT);
        }
        return scorers;
    }

    private static long unpackEntry(ZipFile zip, ZipEntry entry, Path target, long maxBytes) throws IOException {
        Files.createDirectories(entry.isDirectory() ? target : requireNonNull(target.getParent()));
        if (entry.isDirectory()) {
            return 0;
        }
        try (InputStream input = zip.getInputStream(entry);
                OutputStream output = Files.newOutputStream(target, StandardOpenOption.CREATE_NEW)) {
            long byteCount = 0;
            byte[] buffer = new byte[64 << 10];
            for (int length = input.read(buffer); length >= 0 && byteCount < maxBytes; length = input.read(buffer)) {
                output.write(buffer, 0, length);
                byteCount += length;
            }
            return byteCount;
        }
    }

    private static List<ScorerConfig> readManifest(Path manifest) throws IOException {
        if (!Files.isRegularFile(manifest)) {
            throw ShuntException.invalidArgument("the scorer package lacks " + FileScorerArchive.MANIFEST_NAME);
        }
        checkLimit("bytes in " + FileScorerArchive.MANIFEST_NAME, Files.size(manifest), MAX_MANIFEST_BYTES);
        try {
            return ClusterFile.readScorers(manifest, FileScorerArchive.MANIFEST_NAME);
        } catch (IOException e) {
            throw ShuntException.invalidArgument(String.valueOf(e.getMessage()));
        }
    }

    private static Path resolveName(Path directory, String name) {
        try {
            Path path = Path.of(name);
            if (!path.isAbsolute() && !path.normalize().startsWith("..")) {
                return directory.resolve(path).normalize();
            }
        } catch (InvalidPathException _) {
            // It is refused like any other name outside the package.
        }
        throw ShuntException.invalidArgument(
                "the scorer package names '%s', which is no path inside it".formatted(name));
    }

    private static void checkLimit(String unit, long count, long maxCount) {
        if (count > maxCount) {
            throw new ShuntException(
                    ErrorCode.LIMIT_EXCEEDED, "the scorer package has over %d %s".formatted(maxCount, unit));
        }
    }
}
