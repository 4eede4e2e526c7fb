<?xml version="1.0" encoding="UTF-8"?>
<!-- The client and the modules that it depends on, as the only jar that a gateway needs. -->
<assembly xmlns="http://maven.apache.org/ASSEMBLY/2.2.0">
  <id>all</id>
  <formats>
    <format>jar</format>
  </formats>
  <includeBaseDirectory>false</includeBaseDirectory>
  <files>
    <file>
      <source>${project.basedir}/../LICENSE</source>
      <outputDirectory>META-INF</outputDirectory>
    </file>
  </files>
  <fileSets>
    <!-- Tools take a jar's coordinates from its POM, so it has only this one. -->
    <fileSet>
      <directory>src/main/artifact</directory>
      <outputDirectory>META-INF/maven/io.ruthven/ruthven-client</outputDirectory>
      <filtered>true</filtered>
    </fileSet>
  </fileSets>
  <dependencySets>
    <dependencySet>
      <unpack>true</unpack>
      <unpackOptions>
        <excludes>
          <exclude>META-INF/maven/**</exclude>
        </excludes>
      </unpackOptions>
      <excludes>
        <!-- Annotations are optional at compile time and at run time, and a gateway may have its own version. -->
        <exclude>org.jspecify:jspecify</exclude>
        <!-- The native TLS engine is optional. -->
        <exclude>io.netty:*</exclude>
      </excludes>
    </dependencySet>
  </dependencySets>
</assembly>
