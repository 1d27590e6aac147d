<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.shunt</groupId>
    <artifactId>shunt</artifactId>
    <version>0.6.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>

  <artifactId>shunt-rules</artifactId>
  <description>Rule validation, normalization and index</description>

  <dependencies>
    <dependency>
      <groupId>io.shunt</groupId>
      <artifactId>shunt-api</artifactId>
    </dependency>
    <dependency>
      <groupId>io.shunt</groupId>
      <artifactId>shunt-json</artifactId>
    </dependency>
    <dependency>
      <groupId>io.shunt</groupId>
      <artifactId>shunt-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>com.ibm.icu</groupId>
      <artifactId>icu4j</artifactId>
    </dependency>
    <dependency>
      <groupId>org.jsoup</groupId>
      <artifactId>jsoup</artifactId>
    </dependency>
    <dependency>
      <groupId>io.shunt</groupId>
      <artifactId>shunt-checker</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>io.shunt</groupId>
      <artifactId>shunt-testkit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <forkCount>0.1C</forkCount>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
