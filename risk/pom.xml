<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.ruthven</groupId>
    <artifactId>ruthven</artifactId>
    <version>0.4.0</version>
  </parent>
  <artifactId>ruthven-risk</artifactId>
  <description>Profit, value at risk and comparisons of a cut</description>

  <dependencies>
    <dependency>
      <groupId>io.ruthven</groupId>
      <artifactId>ruthven-export</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.ruthven</groupId>
      <artifactId>ruthven-csv</artifactId>
      <version>${project.version}</version>
    </dependency>
    <!-- Apache's Parquet reader without Hadoop, for price histories. -->
    <dependency>
      <groupId>blue.strategic.parquet</groupId>
      <artifactId>parquet-floor</artifactId>
      <version>2.3</version>
    </dependency>
    <dependency>
      <groupId>io.ruthven</groupId>
      <artifactId>ruthven-state</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-compiler-plugin</artifactId>
        <executions>
          <execution>
            <id>default-testCompile</id>
            <configuration>
              <compileSourceRoots>
                <root>${project.basedir}/src/test/java</root>
                <root>${project.basedir}/../export/src/fixtures/java</root>
              </compileSourceRoots>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
