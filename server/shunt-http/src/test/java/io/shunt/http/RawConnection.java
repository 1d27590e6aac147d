package io.shunt.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.util.Map;
import java.util.TreeMap;

/** An HTTP connection on which a test controls every byte. */
final class RawConnection implements AutoCloseable {
    record RawResponse(int status, Map<String, String> headers, String body) {}

    private final Socket socket;
    private final InputStream input;

    RawConnection(Socket socket) throws IOException {
        this.socket = socket;
        socket.setSoTimeout(30_000);
        input = new BufferedInputStream(socket.getInputStream());
    }

    /** Returns the head of a POST with the test token. */
    static String formatPostHead(String path, String... headers) {
        return "POST %s HTTP/1.1\r\nAuthorization: Bearer %s\r\n%s\r\n\r\n"
                .formatted(path, TestServer.TOKEN, String.join("\r\n", headers));
    }

    static String formatPost(String path, String body) {
        return formatPostHead(path, "Content-Length: " + body.getBytes(UTF_8).length) + body;
    }

    RawConnection send(String text) throws IOException {
        return send(text.getBytes(UTF_8));
    }

    RawConnection send(byte[] bytes) throws IOException {
        socket.getOutputStream().write(bytes);
        return this;
    }

    RawResponse readHead() throws IOException {
        int status = Integer.parseInt(readLine().split(" ", -1)[1]);
        Map<String, String> headers = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        for (String line = readLine(); !line.isEmpty(); line = readLine()) {
            headers.put(
                    line.substring(0, line.indexOf(':')),
                    line.substring(line.indexOf(':') + 1).strip());
        }
        return new RawResponse(status, headers, "");
    }

    RawResponse readResponse() throws IOException {
        RawResponse head = readHead();
        ByteArrayOutputStream body = new ByteArrayOutputStream();
        if (head.headers().containsKey("Content-Length")) {
            body.write(input.readNBytes(Integer.parseInt(head.headers().get("Content-Length"))));
        } else if (head.headers().containsKey("Transfer-Encoding")) {
            for (int size = -1; size != 0; readLine()) {
                size = Integer.parseInt(readLine(), 16);
                body.write(input.readNBytes(size));
            }
        } else {
            input.transferTo(body);
        }
        return new RawResponse(head.status(), head.headers(), body.toString(UTF_8));
    }

    /** Blocks until the server sends a byte or closes the connection. */
    boolean isClosedByServer() throws IOException {
        return input.read() < 0;
    }

    private String readLine() throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        for (int next = input.read(); next != '\n'; next = input.read()) {
            if (next < 0) {
                throw new EOFException("the connection closed within line=" + line);
            }
            line.write(next);
        }
        return line.toString(ISO_8859_1).strip();
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
