<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <encoder>
      <pattern>%d{HH:mm:ss.SSS} %level %logger{0} %msg%n</pattern>
    </encoder>
  </appender>
  <!-- Two machines of one replica in one JVM register the same JMX name. -->
  <logger name="org.apache.ratis.util.JmxRegister" level="OFF"/>
  <root level="${shunt.log.level:-ERROR}">
    <appender-ref ref="console"/>
  </root>
</configuration>
